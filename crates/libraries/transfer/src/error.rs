//! Why a transfer has failed.

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file is not SQLite's, is cut short or damaged, or has a schema that can't be used here.
    #[error("{0}")]
    Invalid(String),
    #[error("the database file is larger than the limit of {bytes_max} bytes")]
    TooLarge { bytes_max: u64 },
    #[error("the upload broke off: {0}")]
    Body(std::io::Error),
    #[error(transparent)]
    Crowded(#[from] crate::Crowded),
    #[error(transparent)]
    Layers(#[from] tidewell_layer_format::Error),
}

impl Error {
    /// Nobody is left to read it.
    pub(crate) fn abandoned() -> Self {
        tidewell_layer_format::Error::Unavailable("the caller has gone".into()).into()
    }
}
