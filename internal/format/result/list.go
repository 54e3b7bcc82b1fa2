package result

const (
	// QueryHeader has the id of the query that answers a list.
	QueryHeader = "Sluice-Query"
	// ContinuesHeader has that id when a list is asked for again. The request fails if an operator has cancelled that query.
	ContinuesHeader = "Sluice-Continues"
)
