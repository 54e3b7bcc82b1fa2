package mapping

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// These are the known names. docs/importing.md gives examples of each list.
const (
	// things have readings, and their numbers are no readings.
	things = meters + " feeder substation phase site station region customer client user location host hostname instance job replica"
	meters = "meter device zähler zaehler gerät compteur contador medidor contatore måler mätare " + registered
	// registered are the things that are only a number, and so show none.
	registered = "account serial mpan mprn nmi ean gsrn pod cups esiid ptid dataid zip postcode zählpunkt"
	// measuredThings also lend their names to their readings, as in the temperatures "ambient" and "transformer".
	measuredThings = "transformer line bus unit circuit channel sensor plant building house household zone area node " +
		"inverter turbine room raum flat asset machine vehicle series"
	// parts name things only with a number or an id. Alone they as often say how a thing is, as battery does.
	parts = "cell module panel battery rack string charger"
	// kinds are other things, and sorts of readings, that often come in a file each. They are no status.
	kinds = equipment + " store shop branch office school hospital farm park field well tenant department floor county " +
		"district town province utility company supplier fuel technology product commodity sector direction " +
		"abgang anlage standort filiale kunde richtung scenario"
	equipment = "pump fan motor compressor boiler chiller generator engine tank valve oven furnace trafo pumpe"
	// parties are the kinds that a device may change.
	parties = "tenant supplier"
	// versions name readings that stand beside the measured ones.
	versions = "scenario forecast"
	// deliveries number the times that the same readings were sent.
	deliveries = "version run file"
	// seriesNames tell series apart if they are a column's whole name.
	seriesNames = "name metric measurement field tag tagname variable parameter register obis topic mac symbol " +
		"city country shift " + zoneNames
	// places are the things that hold others, and that those seldom leave.
	places = "site station region location zone area"
	// sides are the several readings of one device.
	sides   = "unit phase channel register obis"
	idWords = "id no nr num number code key name uuid eui"

	// gauges are those of the units that meters don't add up over a period.
	gauges = "v kv volt volts voltage amp amps current hz frequency temp temperature humidity pressure"
	units  = gauges + " w kw mw watts wh kwh mwh var kvar mvar kvarh va kva power energy load consumption usage demand " +
		"price count total volume bytes"
	remarks = "note notes comment comments remark remarks"
	// steadyQuantities often stay at one whole number.
	steadyQuantities = "pf factor cos cosphi scheduled schedule setpoint target limit capacity rating rated nominal forecast"
	// statistics sum up other readings.
	statistics = "total totals subtotal sum summe gesamt min max minimum maximum peak avg average mean"
	// statusNames are those of columns, and statusWords the cells, that say how good a reading is and not whose it is.
	statusNames = "status state quality qualität flag flags validity validation revision"
	statusWords = "ok good bad fault faulty error alarm valid invalid validated estimate estimated actual measured " +
		"corrected revised substituted provisional preliminary final suspect online offline " +
		"running stopped idle standby maintenance warning failed tripped raw cleaned draft confirmed verified unverified " +
		"interpolated metered ersatzwert messwert wahrer geschätzt gemessen vorläufig endgültig"
	// outageWords stand in place of readings.
	outageWords = "nodata noreading novalue err error offline bad badinput commfail iotimeout " +
		"shutdown outage outofservice unavailable notavailable nosignal noconnection ausfall störung"
	// classNames end the names of columns that sort things, as voltage_level does.
	classNames = "level class type category group band"
	stateCodes = "AL AK AZ AR CA CO CT DC DE FL GA HI ID IL IN IA KS KY LA ME MD MA MI MN MS MO MT NE NV NH NJ NM NY NC ND " +
		"OH OK OR PA RI SC SD TN TX UT VT VA WA WV WI WY ACT NSW NT QLD SA TAS VIC"
	// reportWords say in a title what a table has, and not whose it is.
	reportWords = "reading readings values data report export profile log history overview summary statement details portal system management monitoring " +
		"measurements loading output production generation performance interval hourly daily weekly monthly annual " +
		"utc gmt for of from to until in on at and lastgang werte daten bericht vom von bis"
	// topics say in a title what is measured. They tell apart only tables of the same times.
	topics = "active reactive apparent electricity electric electrical half halfhourly quarterhourly scada forecast"
	// dateParts and reportNumbers mark what differs between the issues of one report.
	dateParts     = "mon tue wed thu fri sat sun am pm"
	reportNumbers = "reportid reportno reportnumber exportid exportno exportnumber rows records"
	// captions stand in a title before a date or a unit.
	captions   = events + " " + plainTimeWords + " exported generated printed downloaded start end period unit units"
	weekWords  = "week wk cw woche"
	monthWords = "jan feb mar apr may jun jul aug sep sept oct nov dec january february march april june july august " +
		"september october november december januar februar märz mai juni juli oktober dezember"
	// indexNames are those of row numbers. pandas writes the first two.
	indexNames = "unnamed0 indexlevel0 index idx row"

	// timeNames make a column of times the time, the first before the others.
	timeNames = "timestamp datetime time"
	// timeWords make numbers times. Those that are not plainTimeWords also name readings, as in U_T and day_ahead.
	plainTimeWords = timeNames + " date dato datum zeit fecha epoch unix unixtime utc"
	timeWords      = plainTimeWords + " day t ts ds dt"
	events         = "created updated modified fetched exported received installed commissioned"
	startWords     = "start starttime begin beginning from von van fra"
	endWords       = "end endtime ending stop to bis tot til"
	hourNames      = "hour he hourending hrend hourbeginning hourofday hourutc utchour stunde heure hora uur time"
	// A name says "time of day" if it has one of the clockWords, and beside them only clockAdjectives.
	clockWords = hourNames + " " + startWords + " " + endWords + " timestamp t at clock tod zeit uhrzeit tid klokke " +
		"klokkeslett kl tijd ora aika czas"
	clockAdjectives = "of day reading read sample interval period local utc gmt " + zoneWords
	periodNames     = "period settlementperiod tradingperiod ptu isp"
	yearNames       = "year yr"
	monthNames      = "month mo"
	dayNames        = "day dy"
	minuteNames     = "minute minutes min mins"
	secondNames     = "second seconds sec secs"
	milliNames      = "millisecond millitm"
	// mayBeMilliNames may also be those of a duration.
	mayBeMilliNames = "milliseconds millis msec ms"
	halfNames       = "ampm meridiem meridian"
	// calendarNames only repeat a part of the time.
	calendarNames = "year quarter month week weekday dayofweek dayofyear day hour minute second"
	zoneNames     = "tz timezone zeitzone"
	offsetNames   = "utcoffset tzoffset gmtoffset timezoneoffset"
)

// A name is that of a column in lower case, with an underscore between words, for looking it up.
type name string

var camelBreak = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(\p{Ll})(\p{Lu})`) })

func spaced(text string) string { return camelBreak().ReplaceAllString(text, "$1 $2") }

func nameOf(text string) name {
	isBreak := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	return name(strings.Join(strings.FieldsFunc(strings.ToLower(spaced(text)), isBreak), "_"))
}

// isAmong reports whether word is in a list, which spaces part.
func isAmong(list, word string) bool { return slices.Contains(strings.Fields(list), word) }

func (n name) words() []string { return strings.Split(string(n), "_") }

// is reports whether the whole name is in a list.
func (n name) is(list string) bool { return isAmong(list, strings.Join(n.words(), "")) }

// has reports whether one of its words is, with or without a number after it.
func (n name) has(list string) bool {
	return slices.ContainsFunc(n.words(), func(word string) bool { return isAmong(list, strings.TrimRight(word, "0123456789")) })
}

func (n name) endsIn(list string) bool {
	return isAmong(list, string(n[strings.LastIndexByte(string(n), '_')+1:]))
}

// isIDOf recognises names like meter_id, MeterName and meterid.
func (n name) isIDOf(list string) bool {
	if at := strings.LastIndexByte(string(n), '_'); at >= 0 && n.endsIn(idWords) {
		return n[:at].endsIn(list)
	}
	thing, ok := strings.CutSuffix(string(n), "id")
	return ok && name(thing).endsIn(list)
}

// isStatus recognises names like quality and Estimated.
func (n name) isStatus() bool { return n.has(statusNames) || n.is(statusWords) }

// isLike reports whether two names differ only in their first word, or in a final number or letter,
// as north_feeder and south_feeder do, or t1 and t2. Beside kw_in or unit_rate, fuel_in or tariff_rate is something else.
func (n name) isLike(other name) bool {
	stem := func(n name) string {
		if at := strings.LastIndexByte(string(n), '_'); at > 0 && at == len(n)-2 {
			return string(n[:at])
		}
		return strings.TrimRight(string(n), "_0123456789")
	}
	_, rest, _ := strings.Cut(string(n), "_")
	otherFirst, otherRest, _ := strings.Cut(string(other), "_")
	return rest != "" && rest == otherRest && !isAmong(units+" unit", otherFirst) ||
		stem(n) == stem(other) && stem(n) != string(n) && stem(other) != string(other)
}

// isClock reports whether the name is that of a row's time of day, as start_time is and run_time is not.
func (n name) isClock() bool {
	isOther := func(word string) bool {
		return !isAmong(clockWords+" "+clockAdjectives, word) && strings.Trim(word, "0123456789") != "" // as in UTC+1
	}
	return n.is(hourNames) || n.has(clockWords) && !slices.ContainsFunc(n.words(), isOther)
}
