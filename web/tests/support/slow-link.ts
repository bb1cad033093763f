import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const SLICE_BYTES = 2048;

/** A TCP relay on loopback in front of one peer, whose bandwidth a test can limit. */
export class SlowLink {
  /** The peer's own listening address. */
  target = "";
  /** The limit for each connection and direction. */
  bytesPerSecond = Infinity;
  private resumed = Promise.resolve();
  private readonly sockets = new Set<Socket>();
  private readonly server = createServer((client) => {
    if (!this.target) return void client.destroy();
    const upstream = connect(Number(this.target.split(":")[1]), "127.0.0.1");
    void this.relayBytes(client, upstream);
    void this.relayBytes(upstream, client);
  });

  /** Returns the address for the peer to advertise. */
  async listen(): Promise<string> {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    return `127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  /** Relays no bytes until the returned function is called. */
  pauseDelivery(): () => void {
    let resumeDelivery!: () => void;
    this.resumed = new Promise((resolve) => (resumeDelivery = resolve));
    return resumeDelivery;
  }

  close(): void {
    this.server.close();
    for (const socket of this.sockets) socket.destroy();
  }

  private async relayBytes(source: Socket, destination: Socket): Promise<void> {
    this.sockets.add(source);
    try {
      for await (const chunk of source as AsyncIterable<Buffer>) {
        await this.resumed;
        for (let offset = 0; offset < chunk.length; offset += SLICE_BYTES) {
          const slice = chunk.subarray(offset, offset + SLICE_BYTES);
          destination.write(slice);
          if (this.bytesPerSecond < Infinity)
            await sleep((1000 * slice.length) / this.bytesPerSecond);
        }
      }
    } catch {
      // A peer that is killed or goes offline resets its connections.
    }
    this.sockets.delete(source);
    destination.destroy();
  }
}
