package result

// These headers of Prometheus's API list shards with commas. They are trailers if the answer had begun before all its shards were known.
const (
	MissingShardsHeader     = "X-Sluice-Missing-Shards"
	UnconfirmedShardsHeader = "X-Sluice-Unconfirmed-Shards"
)
