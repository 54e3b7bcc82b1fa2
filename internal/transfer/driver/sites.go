package driver

import (
	"slices"
	"time"
)

// In a cluster with sites, a job runs in the site of the root that found its workers, so that neither samples nor files
// cross between sites. The workers of the other sites get tasks only while that site is lost, or to confirm a report.

// A choice ranks a worker. One gets a task only while all workers of a better choice are lost.
type choice int

const (
	firstChoice choice = iota
	standbyChoice
	otherSiteChoice
)

func (s *schedule) choiceOf(w *workerState) choice {
	switch {
	case w.Site != s.workers[0].Site:
		return otherSiteChoice
	case w.Standby:
		return standbyChoice
	}
	return firstChoice
}

// bestChoices returns those of some workers that are of the best choice which is not lost, or of a better one.
// It leaves out the workers of a lost site, unless there are no others.
func (s *schedule) bestChoices(workers []*workerState, now time.Time) []*workerState {
	lost := s.lostSites(now)
	if others := slices.DeleteFunc(slices.Clone(workers), func(w *workerState) bool { return lost[w.Site] }); len(others) > 0 {
		workers = others
	}
	best := otherSiteChoice
	for _, w := range workers {
		if s.choiceOf(w) < best && !s.isLost(w, now) {
			best = s.choiceOf(w)
		}
	}
	return slices.DeleteFunc(workers, func(w *workerState) bool { return s.choiceOf(w) > best })
}

// lostSites returns the sites in which no task answers, and most machines, two at least, have a lost worker.
// Their other workers would each cost a task's silence to find out.
func (s *schedule) lostSites(now time.Time) (lost map[string]bool) {
	machines := make(map[string]map[string]bool) // by site, whether each has a lost worker
	for _, w := range s.workers {
		if w.Site == "" {
			return nil
		}
		if machines[w.Site] == nil {
			machines[w.Site] = make(map[string]bool)
		}
		machines[w.Site][w.Machine] = machines[w.Site][w.Machine] || s.isLost(w, now)
	}
	lost = make(map[string]bool)
	for site, isLost := range machines {
		count := 0
		for _, is := range isLost {
			if is {
				count++
			}
		}
		answers := func(a *taskAttempt) bool {
			return a.worker.Site == site && a.heard.After(a.began) && !s.isSilent(a, now)
		}
		lost[site] = count >= 2 && 2*count > len(isLost) && !slices.ContainsFunc(s.running, answers)
	}
	return lost
}
