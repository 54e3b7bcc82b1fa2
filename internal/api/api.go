// Package api serves exports over HTTP, and holds what all of a query server's
// endpoints share: parameters and their limits, error responses, and a writer
// that drops stalled readers.
package api
