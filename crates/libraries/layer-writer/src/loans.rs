//! Works out which of its ancestors' objects a branch still uses.

use tidewell_core::{Loans, Signposts};
use tidewell_layer_format::{Epoch, Manifest, Result, signposts};
use tidewell_layer_reader::Head;

/// What one snapshot uses. A branch can do without signposts, so they never hold an ancestor by themselves.
pub(crate) fn add(loans: &mut Loans, snapshot: &Manifest, signposts: Option<Signposts>) {
    for pack in &snapshot.outline.packs {
        if let Some(owner) = pack.owner {
            loans.entry(owner).or_default().insert((pack.id.generation, pack.id.nonce), pack.length);
        }
    }
    if let Some((lent, it)) = signposts.and_then(|it| Some((loans.get_mut(&it.owner?)?, it))) {
        let object = signposts::object(&it);
        lent.insert((object.generation, object.nonce), signposts::object_bytes(&it));
    }
}

/// What this head and its history use. No later head uses more.
pub async fn loans(head: &Head) -> Result<Loans> {
    let (ledger, mut loans) = (head.whole_ledger().await?, Loans::new());
    let mut before: Option<&Epoch> = None;
    for epoch in ledger.epochs().chain([&head.root.epoch]) {
        // A checkpoint uses only its predecessor's packs, and its own. A restore leaves a pointer in the log, or a gap.
        if before.is_none_or(|before| before.has_pointers() || before.end().position < epoch.start.position) {
            add(&mut loans, &head.shelf.reader(epoch.snapshot).await?.snapshot, head.root.signposts);
        }
        before = Some(epoch);
    }
    Ok(loans)
}
