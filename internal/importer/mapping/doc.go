// Package mapping turns the rows of a table into samples, whatever the table's format.
//
// It follows one rule: the header and the user's [Options] decide the role of every column, and cells can only refuse.
// A part of a table is therefore read as the whole is, or not at all.
//
// The work has four steps:
//
//  1. assignRoles gives each column its role, from a [Statement] or from one of the reserved names in names.go.
//  2. The first rows show how the times are spelt, and may contradict a role that the user has not stated.
//  3. A [Reader] maps all rows by the resulting layout, on several cores, and refuses any that do not fit.
//  4. Each number in the columns of readings is accounted for, whatever has read its row: see account.go and [bodyWatch].
//     Package importer then spells each local time back, and compares the steps beside a change of the clocks.
//
// A refusal that a flag can settle is a [Question], which lists the flags for each way to read the table. The types of
// cells are used to word questions and to write a [Draft]. They never change what is saved.
//
// For example, the table
//
//	time,meter,kw
//	2027-01-13 10:30,7,4.5
//
// needs no statement, since all three names are reserved, and gives kw{meter="7"}. With "pump" in place of "meter", the
// whole numbers could be ids or readings, so [NewReader] returns a Question.
//
// # When cells refuse a reserved name
//
//	Name                                  Role                                   Refused if
//	------------------------------------  -------------------------------------  -------------------------------------
//	timestamp, datetime, time, date,      The time                               two of them give the date
//	each also with utc or gmt; date with
//	time or hour; year, month, day,
//	hour, minute, second
//	tz, timezone, offset, utc_offset      The time's offset                      it holds anything else
//	meter, feeder, substation, site,      A label. A number is an id, and is     a cell has a decimal mark, or in CSV
//	station, region, location, customer,  kept as written.                       is empty
//	device, sensor, phase, host,
//	hostname, instance, job, each also
//	with id or name; __name__
//	transformer, inverter, turbine,       A label                                the same; without id or name, any
//	circuit, channel, plant, building,                                           number
//	room, unit, metric, tag
//	id                                    A label, if no other name is a label's any number; cells that seldom repeat
//	value                                 The only readings. Beside __name__,
//	                                      and in InfluxDB's CSV, the other
//	                                      columns of text are then labels.
//	A name that ends in w, kw, mw, gw,    Readings
//	watts, wh, kwh, mwh, gwh, var, kvar,
//	mvar, kvarh, va, kva, mva, v, kv,
//	volt, volts, voltage, amp, amps,
//	current, hz, frequency, pf, power,
//	energy, load, demand, consumption,
//	temp, temperature, humidity,
//	pressure, count or bytes
//	labels, stale                         As in an export
//	note, comment, remark, or their       Left out                               an index does not number the rows,
//	plurals; index, idx, row, #, or a                                            from 0 or 1 if it has no name; a note
//	first column without a name                                                  after a reading is a whole number
//	quarter, week, weekday, dayofweek,    None                                   it is not empty
//	dayofyear, period, ms; a part of the
//	time that is not used; a name that
//	ends in id, no, nr, num, number,
//	code or key
//	A struct or a list, in Parquet or     None, since it may hold labels         flags do not drop it, or name both
//	Arrow                                                                        the labels and the readings
//	Any other                             Readings                               it has text; beside other readings,
//	                                                                             times, only whole numbers or one
//	                                                                             value throughout; beside plain dates,
//	                                                                             a name like H17; a name that is a
//	                                                                             date
//
// # Titles
//
// Lines above the header, or below the last reading, may say whose the readings are, and import does not interpret
// them. It leaves a title out only where nothing can merge: no other file of the import gives the same series under
// another title, and the cluster has none of the series yet, or already has all the file's samples.
//
// A title's cells are joined by , , and its lines by  / . Rows that --skip-untimed skips above the first reading are a
// part of the title, unless they have only units. One between readings may be a title too, and needs --drop-label
// title, or "title": "*". Rows below the last reading are a footer, which counts as a part of the title. Those with
// only numbers and a word like Total do not count. A pattern does not cover a footer, so beside one put "labels":
// {"title": ""} in the mapping. Where a pattern takes labels, only totals may stand between readings.
//
// Text in the header that is neither saved nor named by a flag or the mapping counts as a footer does: an unusual name
// for the time (North,kw), the name of an empty column, and a unit that its column's name lacks. Plain words such as
// ts, interval_start or status do not count.
//
// Columns like kWh_1 to kWh_48 do not give their series a name. A later file needs a --label that has the word, as in
// __name__=kwh, or --drop-label column.
package mapping
