# Fitting the HTML export on a sheet

## Problem

An independent tester (a model) printed an export with 8 columns of "Measurement_point1", and a URL of 170 characters. Chromium cut off the last column and the end of the URL.
The editor measures tables before it prints, but an export has no script. Its style sheet scaled tables by their column count alone.

## Options

| Option | Verdict |
| --- | --- |
| `overflow-wrap: anywhere` in every cell | Not built. It makes each column's minimum one character, so a column of prose could wrap its neighbour's "1250" as "125" and "0". |
| A `max-width` of an equal share for each cell | Not built. It narrows prose columns in tables that fit, and still wraps long numbers. |
| The exporter estimates each column's longest word, and scales the table in tenths | Chosen. Only a paragraph with a word over 18 em may wrap inside words, and it is at least that wide. |

The estimate uses 0.6 em for a small letter and 0.8 em otherwise; 0.55 and 0.7 left the test 5 pixels too wide. It does not measure generated words. It reads each cell once more; that was not timed.

## Related fixes

- A warning or caution has `break-after: avoid`, so it stays with its procedure.
- A cell with an SVG asks for 40% of the table, because an SVG with only a `viewBox` has no width.
- The export dialog offers JSON Lines only for sections. Adding a procedure's preceding warnings to that format would break clients that expect exactly the subtree.
- An open release reads its section again every 2 s while that lacks a picture.

**Tests.** `print-layout.spec.ts` and `print.spec.ts`.
