# A peer without a free file descriptor exited

- **Found by:** an independent storage tester (a model).
- **Symptom:** A save failed, and the peer exited with "fsync failed (Too many open files)".
- **Cause:** Each sync opens the log by name, and a failed open was treated as a failed `fsync`.
- **Fix:** Such a sync is repeated once a second, 30 times, while its saves wait. [Idle connections](idle-http-connections.md) are bounded too.
- **Test:** `DescriptorLimitTest`.
