package tree

import (
	"kestrelgrid.example/sluice/internal/base/cache"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A PageID names a page for as long as its file is open. Files never change, so a cached page is never stale.
type PageID struct {
	File *disk.File
	Block
}

// A PageCache holds pages that have been checked and parsed, of trees and of segments.
type PageCache = cache.Cache[PageID, any]

// admittedPages is how many one scan may add. That is all pages of a dashboard's query,
// and keeps a long scan from flushing the cache, or paying for a copy of each page.
const admittedPages = 512

// SharedPages is one scan's use of a PageCache. If it is nil, the scan reads every page from its file.
type SharedPages struct {
	Cache *PageCache
	// IndexOnly leaves out the pages that hold series or rows, and shares only those that lead there.
	IndexOnly bool
	admitted  int
}

// ForContents returns s if it also shares the pages that hold series or rows, and otherwise nil.
func (s *SharedPages) ForContents() *SharedPages {
	if s == nil || s.IndexOnly {
		return nil
	}
	return s
}

// Get returns a page, or nil. Nothing may change it.
func (s *SharedPages) Get(id PageID) any {
	if s == nil {
		return nil
	}
	page, _ := s.Cache.Get(id)
	return page
}

// Admits reports whether the scan should put one more page into the Cache.
func (s *SharedPages) Admits() bool {
	if s == nil || s.admitted == admittedPages {
		return false
	}
	s.admitted++
	return true
}
