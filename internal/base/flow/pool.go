package flow

// A Pool is a use of memory. Each has a queue, and bytes of its own that no other can take.
//
// A request takes its pools in the order in which they are listed, and never waits for one of which it holds some.
// So a claim that fits its pool's own bytes is always served. A larger one needs a limit on its wait.
type Pool int

const (
	// Readers holds the readers' connections that have no slot.
	Readers Pool = iota
	// Forms holds the parameters of queries and of operators' requests, while they are read.
	Forms
	// Plans holds those parameters, and what is compiled from them, until their request ends.
	// With Readers it cannot take all common bytes, so a crowd that waits leaves the queries ahead of it room to run.
	Plans
	// Large holds the floors and tables of streams, perhaps for hours. It has no bytes of its own, but the common ones.
	Large
	// Small is for parsers, new scans, and small queries when Large is full.
	Small
	// Overdraft is what admitted requests turn out to need beyond their admission, as for a very long key.
	Overdraft

	// Connections holds the writers' connections that have no slot.
	Connections
	// Bodies holds ordinary writes while they arrive.
	Bodies
	// Saving holds ordinary writes from then until their answer.
	Saving
	// Background is for work that can wait: large writes, long scans, refills and mending.
	Background
	// Calls holds calls between nodes. They free what the other pools hold, so they never wait.
	Calls
	// Answers holds the sockets of writers that wait only for their answers, and of clients that wait to be served.
	Answers

	// Archive holds the chunks of archived days, from their request until they are read. Nothing queues for it.
	Archive
	// Elastic only buys speed, as large windows and caches do. It gets nothing while a claim waits
	// anywhere, and its holders must then shrink: see Ledger.Crowded.
	Elastic
	pools
)

// A share sizes a pool, in percentages of the ledger.
type share struct {
	// The pool owns first percent of the ledger's first firstBytes, and rest percent of the others.
	// So the smallest node has room for one request of each kind, and a large one leaves little idle.
	first, rest int64
	// limit bounds what it holds with the common bytes.
	limit int64
}

const firstBytes = 32 << 20

var (
	queryShares = [pools]share{
		Readers:     {0, 0, 35},
		Forms:       {1, 1, 60},
		Plans:       {0, 0, 15},
		Large:       {0, 0, 100},
		Small:       {10, 3, 60},
		Overdraft:   {2, 1, 50},
		Connections: {1, 4, 38},
		Bodies:      {4, 1, 15},
		Saving:      {14, 8, 60},
		Background:  {0, 3, 65},
		Calls:       {3, 4, 75},
		Answers:     {0, 0, 15},
		Elastic:     {0, 0, 25},
	}
	storageShares = [pools]share{
		Forms:      {0, 0, 25},
		Large:      {0, 0, 100},
		Small:      {14, 8, 75},
		Overdraft:  {1, 1, 50},
		Background: {0, 3, 65},
		Calls:      {5, 10, 75},
		Archive:    {0, 0, 50},
		Elastic:    {0, 0, 25},
	}
)

// headroomShare is the part of the common bytes that is left for what cannot wait: streams below the root, and calls.
const headroomShare = 12

// A pool is the state of a Pool, under its ledger's lock.
type pool struct {
	own, limit, used int64
	queue            []*memoryClaim // in order of arrival
	// isBlocked says that a claim in the queue does not fit.
	isBlocked bool
}

// borrowed returns how many of the common bytes p holds.
func (p *pool) borrowed() int64 { return max(0, p.used-p.own) }

func (p *pool) fullness() float64 { return float64(p.used) / float64(max(p.limit, 1)) }
