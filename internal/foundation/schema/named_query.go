package schema

// The engines of a Table that has a NamedQuery.
const (
	ViewEngine       = "View"
	DictionaryEngine = "Dictionary"
)

// NamedQuery is a plain view or a dictionary: a SELECT that each statement which names it runs again.
type NamedQuery struct {
	Query string `json:"query"`
	// Database qualifies the names of Query that lack one.
	Database string `json:"database"`
	// ReadNames has the database and the name of each table, view and dictionary that Query read when it was created.
	ReadNames [][2]string `json:"read_names,omitempty"`
	// KeyNames is the primary key of a dictionary, and Clauses has its SOURCE, LIFETIME and LAYOUT for SHOW CREATE.
	KeyNames []string `json:"key_names,omitempty"`
	Clauses  []string `json:"clauses,omitempty"`
}
