package upload

// A Report says what an import did, whether or not it failed.
type Report struct {
	// Saved counts the samples that the cluster confirmed.
	Saved int64
	// Unconfirmed counts those that got no answer, which may or may not be saved.
	Unconfirmed int64
	// Expired counts those that the cluster skipped for being older than Cutoff, in milliseconds.
	Expired, Cutoff int64
	// Superseded counts those of a backup for which a later one decides.
	Superseded int64
	Skipped
	// Partial says that some export lacks shards or parts, or that every sample had expired.
	Partial bool
}

// addAnswers adds what the cluster said in other.
func (r *Report) addAnswers(other Report) {
	r.Saved += other.Saved
	r.Unconfirmed += other.Unconfirmed
	r.Expired += other.Expired
	r.Cutoff = max(r.Cutoff, other.Cutoff)
}

// Skipped counts what the input has that is no sample.
type Skipped struct {
	// Absent counts empty cells, Untimed rows without a time, and Duplicates the
	// values after the first for one series and time.
	Absent, Untimed, Duplicates int64
}
