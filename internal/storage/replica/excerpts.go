package replica

// ReviewJobs has the store's excerpts follow the topology's DailyJobs.
func (r *Replica) ReviewJobs() { r.session.Load().store.Load().ReviewJobs() }

// Excerpts returns what the store's excerpts take, and how many it has yet to write.
func (r *Replica) Excerpts() (bytes int64, due int) {
	s := r.session.Load().store.Load()
	return s.Stats().ExcerptBytes, s.ExcerptsDue()
}
