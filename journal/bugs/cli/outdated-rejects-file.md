# A file of rejected records outlived the import that corrected them

- **Found by** a model-run test of clients and connectors, as a lead.
- **Symptom:** after a repeated import without rejections, `FILE.rejected.csv` still listed the earlier ones.
- **Cause:** only an import with rejections replaces that file.
- **Fix:** import says that the file is from an earlier import. It does not delete it, because the user may be correcting it.
- **Test:** `ClientCommandsTest.rejectsFileOfAnEarlierImportIsReportedAsOutdated`.
