//! Signs a request, and dates it by the cluster's clock. A store refuses a date that is 15 minutes off, as one machine's may be.

use std::time::{Duration, UNIX_EPOCH};

use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    self, PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings,
    UriPathNormalizationMode,
};
use aws_sigv4::sign::v4::SigningParams;
use tidewell_core::Timestamp;

use super::Keys;

pub fn sign(
    request: &mut http::Request<()>,
    body: SignableBody,
    keys: &Keys,
    region: &str,
) -> anyhow::Result<()> {
    let mut settings = SigningSettings::default();
    settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
    settings.percent_encoding_mode = PercentEncodingMode::Single;
    settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
    // A proxy may frame the body anew.
    settings.excluded_headers.get_or_insert_default().push("content-length".into());
    let identity =
        Credentials::new(&keys.key_id, &keys.secret_key, keys.token.clone(), None, "tidewell").into();
    let time = UNIX_EPOCH + Duration::from_millis(Timestamp::now().0);
    let terms =
        SigningParams::builder().identity(&identity).region(region).name("s3").time(time).settings(settings);
    let headers = request.headers().iter().map(|(name, value)| Ok((name.as_str(), value.to_str()?)));
    let headers = headers.collect::<anyhow::Result<Vec<_>>>()?;
    let signable = SignableRequest::new(
        request.method().as_str(),
        request.uri().to_string(),
        headers.into_iter(),
        body,
    )?;
    http_request::sign(signable, &terms.build()?.into())?.into_parts().0.apply_to_request_http1x(request);
    Ok(())
}
