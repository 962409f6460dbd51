// Usage: node cut_connection.js URL read SQL
// Runs SQL for each line of standard input, which names the method. Prints the row count, or "error".
const { createClient, ClickHouseLogLevel } = require('@clickhouse/client')
const { createInterface } = require('node:readline')

async function countRows(client, query, method) {
  const result = await client.query({ query, format: 'JSONEachRow' })
  if (method !== 'stream') return (await result.json()).length
  let rowCount = 0
  for await (const rows of result.stream()) rowCount += rows.length
  return rowCount
}

async function main([url, , query]) {
  const client = createClient({ url, log: { level: ClickHouseLogLevel.OFF } })
  for await (const method of createInterface({ input: process.stdin })) {
    console.log(`${await countRows(client, query, method).catch(() => 'error')}`)
  }
  await client.close()
}

main(process.argv.slice(2))
