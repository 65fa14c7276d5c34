# 629: an upgrade lost the oldest mark of a full record

**Found by** the model tester of the fixes of the deep fork's record.

**Symptom.** A store of 0.3.0 with 16 signatures and 41 marks of invalid blocks had 40 marks after the upgrade.

**Cause.** New fields take the space of the oldest marks. The file that keeps those was written only when the marks changed, and 0.3.0 has no such file.

**Fix.** Recovery writes the file before its first record, unless the file has every mark.

**Cost.** With over 16 marks, the first start after an upgrade needs space for that file.

**Test.** `marks_of_a_full_record_without_their_file_survive_further_fields`.
