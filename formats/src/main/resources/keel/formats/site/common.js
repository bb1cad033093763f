"use strict";

const statusElement = document.getElementById("status");
const dataPromises = new Map();
const expectedExportId = document.currentScript.dataset.export;

/** Each file in `data` calls this with its value and the id of its export. */
function receiveData(exportId, value) {
  if (exportId === expectedExportId) document.currentScript.value = value;
}

/** Resolves to the value of `data/NAME.js`. A page at a `file:` URL cannot call `fetch`. */
function loadData(name) {
  if (!dataPromises.has(name)) {
    const promise = new Promise((resolve, reject) => {
      const script = createElement("script", { src: `data/${name}.js` });
      script.onload = script.onerror = () => {
        if (script.value) resolve(script.value);
        else reject(new Error(`data/${name}.js is missing, damaged or from another export`));
      };
      document.head.append(script);
    });
    dataPromises.set(name, promise);
  }
  return dataPromises.get(name);
}

/** A string in `children` becomes a text node. */
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function showError(error) {
  statusElement.className = "alert";
  statusElement.textContent = `${error.message}. Extract the whole zip file into an empty directory.`;
}
