//! Rare branches. They are recognized from outside, by what the shipped code says and does, and counted so that
//! a run which no longer reaches one is noticed.

macro_rules! marks {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Mark {
            $($(#[$doc])* $name,)*
        }

        impl Mark {
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

marks! {
    RollOver,
    /// The new segment starts at or below the uploaded position.
    RollOverBelowUploaded,
    TakeOver,
    /// A take-over committed records that its predecessor never acknowledged.
    TakeOverWithTail,
    TakeOverOfTakeOver,
    UntrustedSealAnswer,
    SealAnswerWithGap,
 /// A take-over could not tell a torn record from one that two disks had lost.
 DoubtReported,
    /// A writer kept a receipt for a commit that a member missed.
    Receipt,
    /// A command was refused because an earlier copy of it had taken effect.
    RepeatedSwitch,
    /// A writer appended or read after a later term had begun to serve.
    Zombie,
    ZombieAfterDelete,
    /// A read that waited for a wake or a take-over was answered without a round of its own.
    ReadConfirmedByStart,
    ZombieMeetsForgetfulNode,
    TornWrite,
    BadFrameAtRecovery,
    BadFrameAtRead,
    OldDisk,
    OldDiskFound,
    TwoOldDisks,
    EmptyDisk,
    RetiredDisk,
    SecondDiskFault,
    AppendOutOfOrder,
    AppendBusy,
    WriterSlowed,
    FileRecycled,
    FileRewritten,
    ReadFromDisk,
    SegmentCopied,
 /// A log node found that it lacked records, and copied them unasked.
 SegmentMended,
    AbandonedReported,
    FollowerSkipped,
    FollowerRewound,
    HoleFound,
    ReplicaRead,
    DeleteWhileAwake,
    SoundMemberReplaced,
    HandOver,
    /// A writer made a record in a term that the catalog had forgotten.
    ForgottenWriter,
}
