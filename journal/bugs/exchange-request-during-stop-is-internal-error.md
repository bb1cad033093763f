# An exchange request to a stopping peer had status 500

- **Found by:** an independent tester of recorded histories (a model).
- **How it showed:** An import or export that met a stop got `internal_error`, which tells a client not to retry. Nothing was lost.
- **Cause:** A closed transport refused the device key with an exception that HTTP does not translate.
- **Fix:** It fails with the code `closed`, which is status 503.
- **Test:** `NettyTransportTest.closedTransportRefusesTheDeviceKeyAsClosed`.
