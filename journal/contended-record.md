# A linear record for a contended paragraph

Each concurrent author stores the merge that they saw, so the record had the square of its authors ([the earlier attempt](contended-paragraph-costs.md#the-record-is-still-quadratic)).
