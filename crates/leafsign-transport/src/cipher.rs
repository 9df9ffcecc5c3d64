//! Encryption of a connection's datagrams, with keys exported from its TLS session (RFC 8446, 7.5).
//!
//! A datagram is the connection's ID, the packet's number, the encrypted packet and a tag. The
//! number is the nonce. A node that resumes from a memory snapshot can repeat one, so the algorithm
//! is AES-256-GCM-SIV (RFC 8452), which then reveals only whether two packets are equal.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use zeroize::Zeroizing;

const HEADER_LEN: usize = 16;
pub(crate) const TAG_LEN: usize = 16;
/// Bytes of a datagram beyond its packet.
pub(crate) const OVERHEAD_LEN: usize = HEADER_LEN + TAG_LEN;
pub(crate) const KEY_LEN: usize = 32;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-leafsign-datagrams";

/// Tells a shared socket which connection a datagram belongs to.
pub(crate) type DatagramId = [u8; 8];

/// Encrypts the datagrams that this end sends.
pub(crate) struct Sealer {
    id: DatagramId,
    key: LessSafeKey,
}

/// Authenticates and decrypts the peer's datagrams.
pub(crate) struct Opener {
    pub id: DatagramId,
    key: LessSafeKey,
}

pub(crate) fn export_ciphers<T>(
    connection: &rustls::ConnectionCommon<T>,
    is_client: bool,
) -> (Sealer, Opener) {
    let mut secret = Zeroizing::new([0; 2 * KEY_LEN + size_of::<DatagramId>()]);
    connection
        .export_keying_material(&mut secret[..], EXPORTER_LABEL, None)
        .expect("the handshake is complete");
    create_ciphers(&secret[..], is_client)
}

pub(crate) fn create_ciphers(secret: &[u8], is_client: bool) -> (Sealer, Opener) {
    let get_key =
        |is_first: bool| create_key(&secret[usize::from(!is_first) * KEY_LEN..][..KEY_LEN]);
    let id = *secret.last_chunk().expect("the secret ends in the ID");
    (Sealer { id, key: get_key(is_client) }, Opener { id, key: get_key(!is_client) })
}

pub(crate) fn create_key(bytes: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, bytes).expect("a key has KEY_LEN bytes"))
}

impl Sealer {
    /// Appends a datagram to `output`, if `write_packet` appends a packet and returns its number.
    pub fn seal_packet(
        &self,
        output: &mut Vec<u8>,
        write_packet: impl FnOnce(&mut Vec<u8>) -> Option<u64>,
    ) -> bool {
        let start = output.len();
        output.resize(start + HEADER_LEN, 0);
        let Some(number) = write_packet(output) else {
            output.truncate(start);
            return false;
        };
        let (header, packet) = output[start..].split_at_mut(HEADER_LEN);
        header.copy_from_slice([self.id, number.to_be_bytes()].as_flattened());
        let tag = self.key.seal_in_place_separate_tag(to_nonce(number), Aad::empty(), packet);
        output.extend_from_slice(tag.expect("a packet is short enough").as_ref());
        true
    }
}

impl Opener {
    /// Returns the number and the packet of `datagram`, unless the peer did not send it so.
    pub fn open_datagram<'a>(&self, datagram: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let (header, sealed) = datagram.split_at_mut_checked(HEADER_LEN)?;
        let number = u64::from_be_bytes(*header.last_chunk()?);
        Some((number, self.key.open_in_place(to_nonce(number), Aad::empty(), sealed).ok()?))
    }
}

fn to_nonce(number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_number_does_not_reveal_the_xor_of_two_packets() {
        let [first, second] = [[0x11; 32], [0x33; 32]].map(|packet| {
            let mut datagram = Vec::new();
            create_ciphers(&[7; 72], true).0.seal_packet(&mut datagram, |output| {
                output.extend_from_slice(&packet);
                Some(5)
            });
            datagram[HEADER_LEN..][..packet.len()].to_vec()
        });
        assert!(first.iter().zip(&second).any(|(left, right)| left ^ right != 0x22));
    }

    #[test]
    fn opens_only_unchanged_datagrams_of_the_peer() {
        let secret: Vec<u8> = (0..72).collect();
        let [(sealer, client), (_, server)] =
            [true, false].map(|is_client| create_ciphers(&secret, is_client));
        let mut datagram = Vec::new();
        sealer.seal_packet(&mut datagram, |output| {
            output.extend_from_slice(b"tree seed");
            Some(7)
        });
        assert!(datagram.starts_with(&server.id));
        assert!(!datagram.windows(4).any(|window| window == b"seed"));
        assert_eq!(server.open_datagram(&mut datagram.clone()), Some((7, &b"tree seed"[..])));
        assert_eq!(client.open_datagram(&mut datagram.clone()), None);
        for index in size_of::<DatagramId>()..datagram.len() {
            let mut changed = datagram.clone();
            changed[index] ^= 1;
            assert_eq!(server.open_datagram(&mut changed), None);
            assert_eq!(server.open_datagram(&mut datagram[..index].to_vec()), None);
        }
    }
}
