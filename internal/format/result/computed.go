package result

// Computed returns the word by which an export records how its values were computed from samples, or "" if they are
// the raw samples. Computed values keep their series' labels, so only this word keeps an import from mixing the two.
func Computed(promQL, agg string, hasStep bool) string {
	switch {
	case promQL != "":
		return "query"
	case agg != "":
		return agg
	case hasStep:
		return "steps"
	}
	return ""
}
