// Expected: an excluded hull that was started once with --join NEW_INVITATION delivers its edits after a plain restart (A18, Y1).
// CONTROL=1 omits the restart. LINK=1 delivers by a link instead of an exchange file.
const path = require("node:path");
const {
  IS_CONTROL,
  Peer,
  runScenario,
  sleep,
  synchronizePeers,
  waitUntil,
  workDirectory,
} = require("../lib/keel.cjs");
const {
  getDeviceId,
  importExchangeFiles,
  insertParagraph,
  requireSuccess,
  writeExchangeFile,
} = require("./support.cjs");

runScenario(async () => {
  const keyFile = path.join(workDirectory, "admin.key");
  const office = await new Peer("office").createManual("--admin-key", keyFile).startProcess();
  const lost = await new Peer("lost").joinManual(office);
  const lostId = await getDeviceId(lost);
  await waitUntil(
    "two devices",
    async () => (await office.getJson("/devices")).devices.length === 2,
  );
  await lost.killProcess();
  await sleep(1000);
  const lostSince = new Date().toISOString();
  const hull = await new Peer("hull").joinManual(office);
  await synchronizePeers(office, hull); // The office stays offline from here, unless the script says otherwise.
  const officeId = await getDeviceId(office);
  requireSuccess(
    office.runCommand(
      "revoke",
      "--admin-key",
      keyFile,
      "--lost-since",
      lostSince,
      "--exclude-recent",
      lostId,
    ),
  );
  await hull.killProcess("SIGTERM");
  await hull.joinManual(office, "--peer", office.endpoint.listen);
  const {
    created: [node],
  } = await insertParagraph(hull, "Torque to 55 Nm");
  await sleep(3000);
  if (!IS_CONTROL) {
    await hull.killProcess("SIGTERM");
    await hull.startProcess("--peer", office.endpoint.listen);
  }
  if (process.env.LINK) {
    await office.setOnline(true);
    const isDelivered = await waitUntil(
      "the edit",
      async () => (await office.sendRequest("GET", `/nodes/${node}`)).status === 200,
      30000,
    ).catch(() => false);
    return isDelivered
      ? []
      : [`no delivery in 30 s; ${hull.runCommand("status").stdout.match(/REFUSED.*/)}`];
  }
  const result = await importExchangeFiles(
    office,
    requireSuccess(await writeExchangeFile(hull, officeId)).files,
  );
  return result.status === 0 ? [] : [result.stderr.trim()];
});
