import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { createServer } from "node:net";

/** Below the ephemeral ports, which the system may give to any process while a peer restarts. */
const PORT_RANGE = [20_000, 32_000] as const;

/**
 * Returns a free loopback TCP address. A UDP socket on the same port, which stays open until this
 * process exits, keeps other test processes from choosing it.
 */
export async function reserveAddress(): Promise<string> {
  for (;;) {
    const port = randomInt(...PORT_RANGE);
    const [lock, probe] = [createSocket("udp4").unref(), createServer()];
    try {
      await once(lock.bind(port, "127.0.0.1"), "listening");
      await once(probe.listen(port, "127.0.0.1"), "listening");
      await once(probe.close(), "close");
      return `127.0.0.1:${port}`;
    } catch (error) {
      lock.close();
      if ((error as NodeJS.ErrnoException).code !== "EADDRINUSE") throw error;
    }
  }
}
