// Expected: a hull that was refused, invited again and admitted by exchange files no longer reports that it needs an invitation (A18).
// CONTROL=1 omits the refused link.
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
  const [officeId, hullId] = await Promise.all([office, hull].map(getDeviceId));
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
  if (!IS_CONTROL) {
    for (const peer of [office, hull]) await peer.setOnline(true);
    await waitUntil("the refusal", () => /REFUSED/.test(hull.runCommand("status").stdout));
    await office.setOnline(false);
  }
  await hull.killProcess("SIGTERM");
  await hull.joinManual(office);
  await insertParagraph(hull, "Torque to 55 Nm");
  requireSuccess(
    await importExchangeFiles(
      office,
      requireSuccess(await writeExchangeFile(hull, officeId)).files,
    ),
  );
  requireSuccess(
    await importExchangeFiles(hull, requireSuccess(await writeExchangeFile(office, hullId)).files),
  );
  await sleep(3000);
  return [
    hull.runCommand("status").stdout.match(/REFUSED.*/)?.[0],
    hull.runCommand("invite").stderr.trim(),
  ].filter(Boolean);
});
