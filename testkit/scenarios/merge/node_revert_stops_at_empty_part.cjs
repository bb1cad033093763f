// Expected: a node revert joins the parts that were split off, and gives the old text. CONTROL=1 splits once, which leaves no empty part.
const { IS_CONTROL, Peer, runScenario } = require("../lib/keel.cjs");

const TEXT = "Open the valve. Torque to 20 Nm.";

runScenario(async () => {
  const ann = await new Peer("ann").createManual().startProcess();
  const {
    edit,
    created: [, node],
  } = await ann.sendEdit({
    op: "insert",
    parent: "root",
    node: { type: "section", children: [{ type: "para", text: TEXT }] },
  });
  await ann.sendEdit({ op: "text", node, offset: 0, delete: 4, insert: "Shut" });
  let {
    created: [part],
  } = await ann.sendEdit({ op: "splitText", node, offset: 16 });
  if (!IS_CONTROL)
    [part] = (await ann.sendEdit({ op: "splitText", node: part, offset: 0 })).created;
  await ann.sendEdit({ op: "text", node: part, offset: 10, delete: 2, insert: "74" });
  await ann.postJson(`/nodes/${node}/revert`, { author: "ann", edit });
  const texts = (await ann.getNodes())
    .filter(({ type }) => type === "para")
    .map(({ text }) => text);
  return texts[0] === TEXT ? [] : [`the revert answers 200 and gives ${JSON.stringify(texts)}`];
});
