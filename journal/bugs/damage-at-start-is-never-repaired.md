# A peer that met damage while it started never repaired it

**Found by** an independent storage tester (a model), whose script with a flipped bit did not converge in 2 of 8 runs.

**How it showed.** The peer ran on with a damaged archive file, and could not send its edits. With the spare damaged too, it recurred in 2 of 12 runs.

**Cause.** Counting the unsent edits met the damage before the peer had added its listener. Damage is reported only once.

**Fix.** A listener that is added later gets the report too, as it does for a failure.

**Test.** `RepairTest.damageThatIsMetDuringAStartReachesALaterListener`.
