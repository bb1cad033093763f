# The fault checker dropped its own requests

- **Found by:** the 30-peer fault run, as one P5 violation: a connection to a healthy peer timed out during packet loss.
- **Cause:** The route of `KernelNetwork.useLaptopTcp` changes a client's source address from 127.0.0.1 to the peer's own, as `ip route get` shows.
  The loss between peers then also hit HTTP, which stands for a browser on the peer's machine.
- **Fix:** The HTTP port is exempt. Links lose as much as before, and no limit or timeout changed.
- **Test:** The same run; it needs a network namespace, so it is not in CI.
