# Import's advice about periods left the other labels or readings out

**Class:** wrong answer. **State:** fixed.

**Found by** a model that retested [the question about periods](periods-beside-a-local-midnight-became-a-label.md), which caused it. No release had it.

**How it showed.** `date,site,string,kwh` stopped with the advice to name `string` with `--label-column`. That left `site` out, and two sites became one series. For `date,km,time`, `--value-column time` left `km` out.

**Cause.** Each of these flags means "and no others", and the question came before the other columns had their roles.

**Fix.** It now comes after, and lists whole sets of flags. The column in doubt gets its role before the other guessed ones, or whole readings would be offered as labels. For a column with `NaN` in the rows of an outage, the advice adds `--absent NaN`, since those rows made a series `inverter="NaN"`.

**Test.** `TestTheQuestionAboutPeriodsKeepsTheOtherColumns` and `TestTheAdviceAboutDevicesMakesNoSeriesOfAnOutage` in `internal/format/mapping`.
