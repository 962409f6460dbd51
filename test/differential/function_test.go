package differential

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/sql/expr"
)

// environmentFunctions matches the functions whose result is random, or depends on the time or the server.
var environmentFunctions = regexp.MustCompile(`^(rand.*|generateUUIDv4|now.*|today|yesterday|version|revision|timezone|serverTimezone|timezoneOf|hostName|displayName|current.*)$`)

// undefinedCalls matches the calls for which docs/functions.md promises no equal result.
var undefinedCalls = regexp.MustCompile(strings.Join([]string{
	// A result outside the range of its type.
	`^((add|subtract)[A-Z]|fromUnix|toDate|DATE|pow|round).*(32768|65535|\d{10}|1e\d|inf|nan)`,
	`^(plus|minus|.*[cC](ast|AST)\w*)\((.*Date.*(32768|65535|\d{10}|1e\d|inf|nan)|.*(32768|65535|\d{10}|1e\d|inf|nan).*Date)`,
	`^(toStartOf(Day|Hour|\w*Minutes?)|timeSlot|toDate|DATE)\(.*'(1960|1969|2200)-`,
	`^toStartOfInterval\(.*'(1960|1969|2200)-.*\d (SECOND|MINUTE|HOUR|DAY|WEEK|MONTH|QUARTER|YEAR)`,
	`^fromUnixTimestamp\([^']*-\d`,
	// ClickHouse rounds the last second of 1969 up.
	`^(monthName|dateTrunc|.*[cC](ast|AST)\w*)\(.*'1969-12-31 23:59:59.5`,
	// Malformed text, text that is out of range, and a date without a year.
	`^(to[A-Z]|DATE|add|subtract|plus|minus|parseDate|IPv4StringToNum|tryBase64|.*[cC](ast|AST)).*'([-+.e]?|-0|1e400| 1|1 |-?1[.,]\d*|\d+\.\d+\.[\d./]+|\d{14}|Y Q==|.* 7:05 PM.+)'`,
	// Searches with NULL, or with a value of another type.
	`^(has|hasAny|hasAll|indexOf|countEqual|mapContains\w+|transform)\(.*(NULL|nullIf|Enum|toDate.*toDate)`,
	`^(assumeNotNull|isIPAddressInRange)\(.*(nullIf|toNullable)`,
	`^(in|notIn)\(.*, materialize`,
	`^greatest\(.*(\[[^\]]*(nan|NULL)|\((nan|NULL),|AS Nullable)`,
	`^arrayCompact\(.*-0\.0`,
	`^is(Not)?DistinctFrom\(.*\[NULL`,
	`^multiSearchAny\([^']*''\)*,`,
	// A pattern on bytes that are not UTF-8.
	`^(\w*[rR]egexp\w*|extract\w*|match|\w*[lL]ike|positionCaseInsensitiveUTF8)\(.*\\x`,
	// The digits of a float beyond its precision.
	`^toDecimal128\(.*(1e19|20\))`,
	// Other result types for unusual arguments.
	`^(to|parse)DateTime64\w+\(.*, (materialize\()?(to\w+\()?(0|false)\b`,
	`^array\w+\(.*->.*\[\]`,
	`^(greatest|least)\(.*(Decimal.*\d{10}|\d{10}.*Decimal)`,
	`^(caseWithExpression|multiIf|if)\(.*LowCardinality`,
	// An accurate cast of a number to an address, or of a fraction to a date.
	`^accurateCast.*('IPv4'|\.\d+\)*, '.*Date)`,
}, "|"))

// refusedCalls matches the errors of calls that ClickHouse can accept. docs/functions.md lists them.
var refusedCalls = regexp.MustCompile(strings.Join([]string{
	`an interval, a lambda or a set cannot be the result`,
	`must be a constant`,
	`cannot compile the regular expression|unknown time zone|cannot parse ".*" as `,
	`from String to DateTime64|"\." from String to Decimal|"(nan|-?inf)" from Float\d+ to Int64`,
	`"12345" from String to U?Int8`, // ClickHouse wraps text that is out of range.
	`cannot convert Enum.* to Date|right side of IN: cannot convert`,
}, "|"))

// mutateArguments returns a copy of arguments with one of them replaced, or else new arguments.
func (g *grammar) mutateArguments(arguments []string) []string {
	if len(arguments) > 0 && g.random.IntN(4) > 0 {
		index := g.random.IntN(len(arguments))
		return slices.Concat(arguments[:index], []string{g.generate("argument", 0)}, arguments[index+1:])
	}
	arguments = slices.Clone(arguments[:g.random.IntN(len(arguments)+1)])
	for count := g.random.IntN(5); len(arguments) < count; {
		arguments = append(arguments, g.generate("argument", 0))
	}
	return arguments
}

// TestFunctions calls every scalar function with edge values of every type that it accepts. It walks from one valid
// call to the next, so a new function or signature needs no rule in the grammar.
func TestFunctions(t *testing.T) {
	random := newRandom(0)
	engine, table, g := startReference(t), newMemoryTable(t, generateRows(random, 1)), newGrammar(random)
	table.fields, table.block.Vectors = nil, nil
	var outcomes, failures tally
	undefinedCount := 0
	for _, function := range expr.ListFunctions() {
		if function.AliasOf != "" || environmentFunctions.MatchString(function.Name) {
			continue
		}
		t.Run(function.Name, func(t *testing.T) {
			var arguments []string
			isTried := map[string]bool{}
			for attempt, callCount := 0, 0; attempt < 400**caseFactor && callCount < 12**caseFactor; attempt++ {
				candidate := g.mutateArguments(arguments)
				text := fmt.Sprintf("%s(%s)", function.Name, strings.Join(candidate, ", "))
				if isTried[text] {
					continue
				}
				isTried[text] = true
				// A NULL literal makes any other argument valid.
				actual, err := table.evaluate(t, text, 0, 1)
				switch {
				case err != nil:
					// Most candidates have the wrong count or types of arguments.
					if !strings.Contains(err.Error(), "argument") && !refusedCalls.MatchString(err.Error()) {
						failures.compare(t, engine, "SELECT "+text+" AS result SETTINGS max_memory_usage = 1000000000", "", err)
					}
				case strings.Contains(actual, "\nNullable(Nothing)"):
				case undefinedCalls.MatchString(text):
					undefinedCount++
				default:
					outcomes.compare(t, engine, "SELECT "+text+" AS result", actual, nil)
					arguments, callCount = candidate, callCount+1
				}
			}
		})
	}
	outcomes.check(t)
	t.Logf("%d undefined calls; failed calls: %+v", undefinedCount, failures)
	if undefinedCount > outcomes.equalCount/20 {
		t.Errorf("undefinedCalls excluded %d calls, expected at most 5%% of the %d equal ones", undefinedCount, outcomes.equalCount)
	}
}
