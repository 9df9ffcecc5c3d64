//! The TLS cipher suite of links: TLS_AES_256_GCM_SHA384 with AES-256-GCM-SIV (RFC 8452) in place
//! of AES-256-GCM.
//!
//! A node that resumes from a memory snapshot encrypts other records with the same keys and nonces.
//! GCM would then reveal the XOR of two plaintexts, which can hold seeds, and its authentication
//! key. No registered suite tolerates that; see journal/link-reverts.md.

use std::sync::LazyLock;

use aws_lc_rs::aead::{self, Aad, LessSafeKey};
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
    Nonce, OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm,
    UnsupportedOperationError, make_tls13_aad,
};
use rustls::{
    CipherSuite, ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion,
    SupportedCipherSuite, Tls13CipherSuite,
};

use crate::cipher::{KEY_LEN, TAG_LEN, create_key};

/// From the range for private use (RFC 8446, 11).
const SUITE_ID: u16 = 0xff01;

static SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let base = TLS13_AES_256_GCM_SHA384.tls13().expect("the suite is for TLS 1.3");
    Tls13CipherSuite {
        common: CipherSuiteCommon { suite: CipherSuite::Unknown(SUITE_ID), ..base.common },
        hkdf_provider: base.hkdf_provider,
        aead_alg: &GcmSiv,
        quic: None,
    }
});

/// Returns the suites in order of preference. Every supported wire version has the first. With the
/// second, a handshake with release 0.2.0 or earlier gets far enough to report the version mismatch.
pub(crate) fn list_cipher_suites() -> Vec<SupportedCipherSuite> {
    vec![SupportedCipherSuite::Tls13(&SUITE), TLS13_AES_256_GCM_SHA384]
}

struct GcmSiv;

struct RecordCipher {
    key: LessSafeKey,
    iv: Iv,
}

impl Tls13AeadAlgorithm for GcmSiv {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(RecordCipher { key: create_key(key.as_ref()), iv })
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(RecordCipher { key: create_key(key.as_ref()), iv })
    }

    fn key_len(&self) -> usize {
        KEY_LEN
    }

    fn extract_keys(
        &self,
        _key: AeadKey,
        _iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

impl RecordCipher {
    fn create_nonce(&self, sequence: u64) -> aead::Nonce {
        aead::Nonce::assume_unique_for_key(Nonce::new(&self.iv, sequence).0)
    }
}

impl MessageEncrypter for RecordCipher {
    fn encrypt(
        &mut self,
        message: OutboundPlainMessage<'_>,
        sequence: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let total_len = self.encrypted_payload_len(message.payload.len());
        let mut payload = PrefixedPayload::with_capacity(total_len);
        payload.extend_from_chunks(&message.payload);
        payload.extend_from_slice(&message.typ.to_array());
        let (nonce, aad) = (self.create_nonce(sequence), Aad::from(make_tls13_aad(total_len)));
        let result = self.key.seal_in_place_append_tag(nonce, aad, &mut payload);
        result.map_err(|_| Error::EncryptError)?;
        // The outer type and version of every encrypted record (RFC 8446, 5.2).
        let (content_type, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
        Ok(OutboundOpaqueMessage::new(content_type, version, payload))
    }

    fn encrypted_payload_len(&self, payload_len: usize) -> usize {
        payload_len + size_of::<u8>() + TAG_LEN
    }
}

impl MessageDecrypter for RecordCipher {
    fn decrypt<'a>(
        &mut self,
        mut message: InboundOpaqueMessage<'a>,
        sequence: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let aad = Aad::from(make_tls13_aad(message.payload.len()));
        let result = self.key.open_in_place(self.create_nonce(sequence), aad, &mut message.payload);
        let plain_len = result.map_err(|_| Error::DecryptError)?.len();
        message.payload.truncate(plain_len);
        message.into_tls13_unpadded_message()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_nonce_does_not_reveal_the_xor_of_two_records() {
        for (suite, expected_leak) in list_cipher_suites().iter().zip([false, true]) {
            let plaintexts = [[0x11; 32], [0x33; 32]];
            let [first, second] = plaintexts.map(|plaintext| {
                let algorithm = suite.tls13().unwrap().aead_alg;
                let mut encrypter = algorithm.encrypter([7; KEY_LEN].into(), [9; 12].into());
                let message = OutboundPlainMessage {
                    typ: ContentType::ApplicationData,
                    version: ProtocolVersion::TLSv1_2,
                    payload: plaintext[..].into(),
                };
                encrypter.encrypt(message, 5).unwrap().payload.as_ref()[..32].to_vec()
            });
            let has_leak = first.iter().zip(&second).all(|(left, right)| left ^ right == 0x22);
            assert_eq!(has_leak, expected_leak, "{suite:?}");
        }
    }
}
