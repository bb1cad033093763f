/**
 * Keeps the token and edits from a program that has taken the port of a stopped peer. While the
 * peer runs, the tab stores its proof for a random challenge. After a failed request, a server must
 * repeat that proof. No HMAC is computed here, because plain HTTP has no `crypto.subtle`.
 */
import { ApiError, createRandomKey, createUnreachableError } from "./client";

export class PeerIdentity {
  isVerified = false;
  private expected: { challenge: string; proof: string } | undefined;
  private verification: Promise<void> | undefined;

  /** Call it when a connection to the peer has failed or ended. */
  requireVerification(): void {
    this.isVerified = false;
  }

  /** Rejects unless the server is the first one that this tab reached, which served the editor. */
  async verifyPeer(): Promise<void> {
    if (this.isVerified) return;
    await (this.verification ??= this.compareProofs().finally(
      () => (this.verification = undefined),
    ));
  }

  private async compareProofs(): Promise<void> {
    const { expected } = this;
    if (expected && (await fetchProof(expected.challenge)) !== expected.proof) {
      throw new ApiError(401, "unauthorized", "The program on this port lacks the editor's token.");
    }
    const challenge = createRandomKey();
    this.expected = { challenge, proof: await fetchProof(challenge) };
    this.isVerified = true;
  }
}

/** A peer that is starting answers with an error or an empty proof. */
async function fetchProof(challenge: string): Promise<string> {
  const proof = await fetch(`/identity?scope=address&challenge=${challenge}`, { cache: "no-store" })
    .then((response) => (response.ok ? response.text() : ""))
    .catch(() => "");
  if (proof === "") throw createUnreachableError();
  return proof;
}
