package mapping

import "testing"

func TestAMarkerThatIsANumberMatchesAnySpelling(t *testing.T) {
	for _, c := range [][2]string{{"-9999", "-9999.0"}, {"-9999", "-9999,00"}, {"-9999.0", "-9999"}, {"-999,9", "-999.90"}, {"1e30", "1E+30"}} {
		expect(t, file("time;kw|T1;"+c[1]+"|T2;2"), settings{Options: Options{Absent: c[:1]}}, short, "kw 14T07:00 2")
	}
}

func TestANamedColumnOverrulesTheJSON(t *testing.T) {
	const text = `labels;time;value;feeder|{"feeder":"f1"};T1;1;f7|{"feeder":" f2"};T1;2; f2|{"feeder":"f3"};T1;3;`
	expect(t, file(text), settings{Options: Options{LabelColumns: []string{"feeder"}}}, short,
		"feeder=f7 14T06:00 1|feeder= f2 14T06:00 2|feeder=f3 14T06:00 3")
}

func TestNoRowIsTakenForSomethingElse(t *testing.T) {
	const second, both = "time,kw,kvar|T2,2,|2027-05-15,3,|2027-05-16,4,", "kw 14T06:00 1|kw 14T07:00 2"
	for text, want := range map[string]string{
		"time,kw|T1,1|" + second:                                             "!line 3: a second table",
		"at,P|T1,1|T2,1|" + second:                                           "!line 4: a second table",
		"Dato,P|T1,1|T2,1|time,value|T1,1":                                   "!line 4: a second table",
		"Account,From,To|1234,2027-05-01,2027-05-31||time,kw|T1,1|T2,2":      both,
		"From,2027-05-01,Meter,12|To,2027-05-31,Sum,3|time,kw|T1,1|T2,2":     both,
		"Meter,Installed|12,2019-01-01|13,2019-01-01|time,kw|T1,1|T2,2":      both,
		"A,1234567890,B,5|C,1534567890,G,2|E,1634567890,F,5|time,value|T1,1": "value 14T06:00 1",
		"site,time,value|#group,T1,1|#default,T2,2":                          "site=#group 14T06:00 1|site=#default 14T07:00 2",
		`time,kw,note|T1,1,"|T2,2,|2027-05-15,3,"`:                           "!line 2: a quote is not closed",
		`year,month,kw,note|2027,1,1,"|2027,2,2,|2027,3,3,"`:                 "!line 2: a quote is not closed",
		`time,note,kw|T1,"see above,1|T2,5",2`:                               "!line 2: a quote is not closed",
		`time,kw,note|T1,1,"replaced, tested,|and sealed, by us"|T2,2,""`:    both,
	} {
		expect(t, file(text), settings{}, short, want)
	}
}
