package sql

// ColumnProperty is what MODIFY COLUMN ... REMOVE removes.
type ColumnProperty string

// The properties of a column, as spelled in SQL.
const (
	DefaultProperty ColumnProperty = "DEFAULT"
	CommentProperty ColumnProperty = "COMMENT"
	CodecProperty   ColumnProperty = "CODEC"
)

var columnPropertyKeywords = newKeywordSet("COMMENT CODEC")

// parseModifyCommand parses what follows MODIFY COLUMN, RENAME COLUMN, MODIFY SETTING or RESET SETTING.
func (p *parser) parseModifyCommand(command *AlterCommand) {
	switch command.Kind {
	case ModifySetting:
		command.Settings = parseSettingList(p, p.parseSetting)
	case ResetSetting:
		command.Settings = parseSettingList(p, func() Setting { return Setting{Name: p.parseName("a setting name")} })
	case RenameColumn:
		command.Conditional, command.Column.Name = p.accept("IF EXISTS"), p.parseColumnName()
		p.expect("TO")
		command.NewName = p.parseColumnName()
	default:
		command.Conditional, command.Column.Name = p.accept("IF EXISTS"), p.parseColumnName()
		p.refuse("MODIFY COLUMN ... ", "MODIFY SETTING", "RESET SETTING", "FIRST", "AFTER", "TTL", "ADD ENUM VALUES")
		if p.accept("REMOVE") {
			if command.RemovedProperty = acceptAny(p, DefaultProperty, CommentProperty, CodecProperty); command.RemovedProperty == "" {
				p.refuseKeywords("MODIFY COLUMN ... REMOVE ")
			}
			return
		}
		p.parseColumnProperties(&command.Column, !p.token.isIn(columnKeywords) && !p.token.isIn(columnPropertyKeywords))
		if command.First = p.accept("FIRST"); !command.First && p.accept("AFTER") {
			command.After = p.parseColumnName()
		}
	}
}

// parseSettingList leaves the comma before the next command of the ALTER.
func parseSettingList(p *parser, parseElement func() Setting) []Setting {
	settings := []Setting{parseElement()}
	for p.token.is(",") && !p.peek().isIn(alterKeywords) && !p.peek().is("(") {
		p.advance()
		settings = append(settings, parseElement())
	}
	return settings
}
