// Expected: reverting all edits, the latest first, gives the first state. CONTROL=1 leaves out the separation and its revert.
const { IS_CONTROL, Peer, runScenario } = require("../lib/keel.cjs");

runScenario(async () => {
  const ann = await new Peer("ann").createManual().startProcess();
  const violations = [];
  for (const separation of ["restore", "undo"]) {
    const {
      created: [, first, second],
    } = await ann.sendEdit({
      op: "insert",
      parent: "root",
      node: {
        type: "section",
        children: ["Drain the pump. ", "Close the valve."].map((text) => ({ type: "para", text })),
      },
    });
    const revertEdit = ({ edit }) => ann.postJson(`/edits/${edit}/revert`, { author: "ann" });
    const join = await ann.sendEdit({ op: "joinText", node: second, target: first });
    if (!IS_CONTROL)
      await revertEdit(
        await ann.sendEdit(
          separation === "restore"
            ? { op: "restore", node: second }
            : { op: "undo", edit: join.edit },
        ),
      );
    const { skipped } = await revertEdit(join);
    const { text } = await ann.getJson(`/nodes/${first}`);
    if (text !== "Drain the pump. ")
      violations.push(
        `join, ${separation}, revert of that, revert of the join: "${text}" (${skipped.length} skipped)`,
      );
  }
  return violations;
});
