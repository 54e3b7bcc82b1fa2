// Package export serves /api/v1/export, and what its clients ask beside it: surveys, trailers, counts
// and the retention cutoff. It also hears how their jobs have ended.
//
// docs/formats.md describes the export itself. A handler holds its status back until there is data, so that an early
// failure gets an HTTP status. After that, a response either ends with a trailer, or ends with an error and is cut.
//
// # /api/v1/export/survey
//
// This takes an export's parameters, parts (1 to 1,024) and by. It samples the keys of a few shards, or of all under
// shard_by, and answers:
//
//	{"cluster":"...","series":30016000,"exact":false,"borders":[{"__name__":"grid_load_watts","feeder":"f412"}],"shards":[0,100,200],"series_on_shards":112560}
//
// series is an estimate unless exact is set. separable says that thin gives a fair sample of the result. shards lists
// the shards that were sampled. The parts - 1 borders cut the result into ranges: part i has after=borders[i-1] and
// through=borders[i].
//
//	by                The ranges have about the same
//	----------------  ------------------------------------------------------------------------------------------------
//	series (default)  Number of series. A query's result is always cut this way.
//	bytes             Bytes on the wire. The server reads one series in 128 for that, but from 250 to 4,000; of a long
//	                  range, only the last day.
//	work              Sum of bytes and samples, which is what encoding files takes.
//
// # /api/v1/export/cutoff
//
// This takes an export's parameters, and answers {"cutoff_ms":1798934400000}: the latest retention cutoff that its
// reads would meet, or the start of the year 1 if there is none. It fails if a start after 0 lies before that, or if
// other shards keep samples that the export would lack. With the time skipped_before, it checks that cutoff and not the
// present one.
//
// # /api/v1/export/trailer
//
// This takes an export's parameters, reads the result, and answers only with the object of its trailer. through_time,
// in Unix milliseconds, ends it inside the series through. If the result has NaNs, nan_sum is added, which changes with
// their bits. With remember=true, the server answers a repeated request from memory, without warnings, while its tally
// stays the same.
//
// # /api/v1/export/tally
//
// This takes an export's parameters, and answers {"input":{"samples":2880,"sum":"1311768467463790320"},"edits":"17"}.
// input sums up the written samples that the export would read, look-back included, and changes if they do. generator
// names the settings of generated series. With steps, engine is a number that rises when a release computes some query
// differently. input is null if some shard has no quorum for a second, or its two replicas differ. edits changes with
// every deletion and replacement, and warnings names overrides. Replicas remember a tally until its UTC days change, or
// they restart.
//
// /api/v1/export/tally/days takes the same and cutoff, and answers
// {"days":{"1798934400000":{"samples":2880,"sum":"17"}}}: that input for each UTC day that has any, by its midnight.
// The day of the first step includes the later ones, and 0 samples means that two replicas differ. A manifest keeps it
// as daily_input.
//
// /api/v1/export/job, /api/v1/export/daily, /api/v1/export/workers and the paths at /api/v1/export/task,
// /api/v1/backup/ and /api/v1/admin/restore/ serve sluice itself, and are not meant for other clients.
//
// # /api/v1/lineage
//
// GET /api/v1/lineage answers {"began_ms":1798934400000}: the latest sluice init, override or upgrade that a storage
// node reports, or 0. It adds "partial":true if two replicas of some shard did not report its log. now_ms is the
// server's clock. logs has for each shard its era, which overrides raise, the time of the last override as
// overridden_ms, the index of its last_edit, as last_deletion an earlier index if only replacements have followed that,
// and some committed entries as INDEX@TERM, which end with the last. From the index whole_from on, they have both sides
// of each leap; all shards together report at most 65,536 leaps. shard_by and generated say how series are placed.
// Backups record it.
package export
