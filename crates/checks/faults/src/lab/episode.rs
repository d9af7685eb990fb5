//! The kinds of fault that a run is made of. Some need a cluster of their own shape.

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Episode {
    /// Overlapping faults of every sort, but one lost disk at a time
    Mixed,
    /// Gateways are killed under the open transactions of the applications that --clients adds
    LostGateways,
    /// Two catalog members get empty or old disks, and the third lacks what they knew
    LostCatalogDisks,
    /// The catalog's members restart without a wake that no witness has heard of, and whose writer lives on
    ForgetfulCatalog,
    /// Every catalog disk is emptied, and the store fails during the rebuild
    TroubledRebuild,
    /// Two log disks go back to before commits that only they have, and one returns later
    TwoOldLogDisks,
    /// When the load has ended, an old copy of the bucket is put back and the catalog rebuilt
    OldBucket,
    /// Nothing is plainly down: single links are cut or slow, and disks are slow. Only in the simulator
    Gray,
    /// A database is deleted under its writers and brought back, at times under another name
    Undeletions,
    /// Running statements and open transactions are cancelled
    Cancellations,
    /// A database's objects are spoilt or removed, one at a time, and put back
    DamagedObjects,
    /// Tokens are revoked while their transactions are open, or their writes wait for the lock
    EndingTokens,
    /// Page servers' disk tiers are damaged, put back from copies, filled and stalled
    BadTiers,
    /// A hot writer's disk cache is damaged, filled and stalled, and its database is restored and taken over
    BadDiskCaches,
    /// Databases are crowded onto a few nodes, and nodes fail while the catalog spreads them out again
    Moves,
    /// A database is asked for far more CPU than its compute has, and computes are killed meanwhile
    Overloads,
    /// Clients count their bytes through crashes, and through mixed faults, and the meter must agree
    Metered,
    /// The catalog has no majority for a third of the run, from 24 s to ten minutes, and a page server is lost meanwhile
    CatalogOutages,
    /// The same, but the members' disks hang or are full. It needs --power-loss
    HungCatalogDisks,
    /// The same, but the members are killed, and the page servers start again meanwhile
    RestartsInOutages,
    /// Some machines don't return from a power cut, and the cluster goes on without them
    PowerCuts,
    /// Nodes go forward and back between two releases. The upgrade is finalized after two thirds of the run
    Upgrades,
    /// The nodes are in three zones. One stops for a while, and one loses all its disks
    Zones,
}
