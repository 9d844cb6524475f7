# A keeper with a new disk made days whole

**Found by** an independent model that tested the fixes of stations.

**Symptom.** Three craft saved two days beyond a broken link. One returned with a new disk, and the days were called whole with 0 passages of 24. A craft that was off was also listed only for today after the station lost its record, and not at all if the station's clock had been ahead.

**Cause.** Two unheard craft cannot have saved a batch alone, but the third had forgotten what it kept. A missing record was taken for today, and one from the future was believed.

**Fix.** A craft counts as out of reach while its roll call is open. Without a record from today or earlier, a craft is awaited from the last day of its rows.

**Test.** `history/test_absences.py`.
