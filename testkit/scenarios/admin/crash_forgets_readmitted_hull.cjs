// Expected: once the office has imported a readmitted hull's file, it can answer it, also after a crash (Y1, Y3, A18).
// CONTROL=1 omits the crash. DELAY_MS is the time between the import and the crash.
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
  await hull.killProcess("SIGTERM");
  await hull.joinManual(office);
  await insertParagraph(hull, "Torque to 55 Nm");
  requireSuccess(
    await importExchangeFiles(
      office,
      requireSuccess(await writeExchangeFile(hull, officeId)).files,
    ),
  );
  await sleep(Number(process.env.DELAY_MS ?? 0));
  if (!IS_CONTROL) {
    await hull.setOnline(false);
    await office.killProcess("SIGKILL");
    await office.startProcess();
  }
  const answer = await writeExchangeFile(office, hullId);
  return answer.status === 0 ? [] : [answer.stderr.trim()];
});
