// A click on a heading sorts its table by that column, and a second click reverses it.
for (const button of document.querySelectorAll(".figures th button")) {
  const column = button.parentElement.cellIndex;
  const body = button.closest("table").tBodies[0];
  const text = (row) => row.cells[column]?.textContent ?? "";
  const number = (row) => parseFloat(text(row).replaceAll(",", "")) || 0;
  const byName = (a, b) => text(a).localeCompare(text(b), "en", { numeric: true });
  const compare = column === 0 || body.rows[0]?.cells[column]?.className === "remark" ? byName : (a, b) => number(a) - number(b);
  let direction = -1;
  button.addEventListener("click", () => {
    direction = -direction;
    body.append(...[...body.rows].sort((a, b) => direction * compare(a, b)));
  });
}
