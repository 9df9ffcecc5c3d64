// Computes digests in the browser, as `leafsign audit search` and `leafsign approval approve` do.

/** The signed attributes of `sign --format cms`, up to the content's SHA-256, which ends them. */
const CMS_ATTRIBUTES_PREFIX =
  "3178301806092a864886f70d010903310b06092a864886f70d010701" +
  "302b06092a864886f70d010934311e301c300b0609608648016503040201a10d060b2a864886f70d0109100311" +
  "302f06092a864886f70d01090431220420";

async function computeDigest(algorithm, bytes) {
  const digest = new Uint8Array(await crypto.subtle.digest(algorithm, bytes));
  return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

function hashHex(text) {
  return computeDigest("SHA-256", Uint8Array.from(text.match(/../g), (digits) => parseInt(digits, 16)));
}

/** Returns the SHA-256 of each message that can sign a file whose SHA-256, SHA-384 or SHA-512 is `fileDigest`. */
export async function listMessageDigests(fileDigest) {
  const digests = [await hashHex(fileDigest)];
  return fileDigest.length === 64 ? [...digests, fileDigest, await hashHex(CMS_ATTRIBUTES_PREFIX + fileDigest)] : digests;
}

/** Like `listMessageDigests`, for the content of a file. */
export async function computeMessageDigests(bytes) {
  const fileDigests = await Promise.all(["SHA-256", "SHA-384", "SHA-512"].map((name) => computeDigest(name, bytes)));
  return (await Promise.all(fileDigests.map(listMessageDigests))).flat();
}

export async function deriveTokenId(token) {
  const [secret] = token.split(".");
  return (await hashHex(await computeDigest("SHA-256", new TextEncoder().encode(secret)))).slice(0, 16);
}
