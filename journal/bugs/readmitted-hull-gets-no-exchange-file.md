# A readmitted hull could be sent no exchange file

- **Found by:** an independent tester (a model).
- **Symptom:** The office merged the file of a hull with a new invitation, but listed it as excluded and refused to write an answer.
- **Cause:** The hull proved the new secret, but had not seen the revocation, so its enrollment had a tag of the retired one. The roster dropped it.
- **Fix:** The importer that has checked the proof computes the tag itself.
- **Test:** The scenario `admin/readmitted_hull_gets_no_file`.
