/** Shows the outline, expanded down to the section whose index is the URL's fragment. */
"use strict";

/** Each of `sections` is `[index of the parent, heading, href]`. */
function showOutline(sections) {
  const childIndexes = sections.map(() => []);
  sections.forEach(([parentIndex], index) => childIndexes[parentIndex]?.push(index));
  const currentIndex = Number(location.hash.slice(1));
  const expandedIndexes = new Set([0]);
  for (let index = currentIndex; sections[index]; index = sections[index][0]) {
    expandedIndexes.add(index);
  }

  function createItem(index) {
    const [, heading, href] = sections[index];
    const link = createElement("a", { href }, heading);
    if (index === currentIndex) link.setAttribute("aria-current", "page");
    if (childIndexes[index].length === 0) return createElement("li", {}, link);
    const list = createElement("ul", {});
    const button = createElement("button", { type: "button" });
    button.setAttribute("aria-label", `Subsections of ${heading}`);
    function setExpanded(isExpanded) {
      button.setAttribute("aria-expanded", isExpanded);
      list.replaceChildren();
      for (const childIndex of isExpanded ? childIndexes[index] : []) {
        list.append(createItem(childIndex));
      }
    }
    button.onclick = () => setExpanded(!list.firstChild);
    setExpanded(expandedIndexes.has(index));
    return createElement("li", {}, button, link, list);
  }

  document.getElementById("outline").append(createItem(0));
  if (currentIndex > 0)
    document.querySelector("[aria-current]")?.scrollIntoView({ block: "center" });
}

loadData("outline").then(showOutline).catch(showError);
