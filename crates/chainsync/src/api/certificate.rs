//! Which certificates of an API the commands accept when `--ca-file` has that very certificate.

use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, Error, RootCertStore};

/// Checks all but the issuer of a `certificate` that is trusted by itself. It may also be a CA's.
pub(crate) fn verify_listed_certificate(
    certificate: &CertificateDer<'_>,
    name: &ServerName<'_>,
    now: UnixTime,
) -> Result<(), Error> {
    let (parsed, roots) = (ParsedCertificate::try_from(certificate)?, RootCertStore::empty());
    // Both accepted errors are found only after the period of validity has been checked.
    match verify_server_cert_signed_by_trust_anchor(&parsed, &roots, &[], now, &[]) {
        Err(Error::InvalidCertificate(CertificateError::UnknownIssuer)) => {}
        Err(Error::InvalidCertificate(CertificateError::Other(error)))
            if error.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) => {}
        result => result?,
    }
    verify_server_name(&parsed, name)
}

/// Fails if [`verify_listed_certificate`] refuses `certificate` for every name.
pub(crate) fn check_certificate_is_usable(certificate: &CertificateDer<'_>) -> Result<(), String> {
    let name = ServerName::try_from("name.invalid").expect("it is a DNS name");
    match verify_listed_certificate(certificate, &name, UnixTime::now()) {
        Err(Error::InvalidCertificate(CertificateError::NotValidForNameContext {
            presented,
            ..
        })) if presented.is_empty() => Err("it has no subjectAltName".into()),
        Ok(())
        | Err(Error::InvalidCertificate(CertificateError::NotValidForNameContext { .. })) => Ok(()),
        Err(error) => Err(error.to_string()),
    }
}
