//! A certificate for 127.0.0.1 that is its own CA, as `openssl req -x509` creates by default.

use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair};

pub struct SelfSigned {
    pub certificate_pem: String,
    pub key_pem: String,
}

impl SelfSigned {
    pub fn generate() -> Self {
        let mut params = CertificateParams::new(["127.0.0.1".into()]).unwrap();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let key = KeyPair::generate().unwrap();
        Self {
            certificate_pem: params.self_signed(&key).unwrap().pem(),
            key_pem: key.serialize_pem(),
        }
    }
}
