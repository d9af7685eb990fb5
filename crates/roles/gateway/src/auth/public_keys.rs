//! The public keys that a token's signature can be checked with.

use aws_lc_rs::rsa::PublicKey;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, ECDSA_P384_SHA384_FIXED, ED25519, ParsedPublicKey};
use jsonwebtoken::AlgorithmFamily::{Ec, Ed, Rsa};
use jsonwebtoken::DecodingKey;
use jsonwebtoken::DecodingKeyKind::{RsaModulusExponent, SecretOrDer};

pub const KINDS_OF_KEY: &str = "Ed25519, ECDSA on P-256 or P-384, or RSA of 2,048 to 8,192 bits";

pub fn can_verify(key: &DecodingKey) -> bool {
    let is_in_range = |modulus: &[u8]| {
        let bits = modulus.first().map_or(0, |first| modulus.len() * 8 - first.leading_zeros() as usize);
        (2048..=8192).contains(&bits)
    };
    match (key.family(), key.kind()) {
        (Ed, SecretOrDer(point)) => ParsedPublicKey::new(&ED25519, point).is_ok(),
        (Ec, SecretOrDer(point)) => [&ECDSA_P256_SHA256_FIXED, &ECDSA_P384_SHA384_FIXED]
            .into_iter()
            .any(|curve| ParsedPublicKey::new(curve, point).is_ok()),
        (Rsa, SecretOrDer(der)) => PublicKey::from_der(der)
            .is_ok_and(|key| is_in_range(key.modulus().big_endian_without_leading_zero())),
        (Rsa, RsaModulusExponent { n, .. }) => is_in_range(n),
        // Whoever can read a shared secret can sign with it.
        _ => false,
    }
}
