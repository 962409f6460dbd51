// A loader on @clickhouse/client. Usage: node loader.js URL (execute SQL | load TABLE BATCH | report SQL)
const { createClient, ClickHouseError } = require('@clickhouse/client')
const { setTimeout } = require('node:timers/promises')

const RETRYABLE_CODES = new Set(['202', '210', '234', '241', '242', '252', '279', '285', '319', '342', '369', '999'])

async function insertWithRetry(client, table, values, token) {
  for (let delayMs = 100; ; delayMs = Math.min(2 * delayMs, 5000)) {
    try {
      const clickhouse_settings = { insert_deduplication_token: token }
      return await client.insert({ table, values, format: 'JSONEachRow', clickhouse_settings })
    } catch (error) {
      if (error instanceof ClickHouseError && !RETRYABLE_CODES.has(error.code)) throw error
      console.log('retry', error.code)
      await setTimeout(delayMs)
    }
  }
}

function makeRow(id) {
  const kind = id % 4 ? 'view' : 'click'
  return { id, time: new Date(1700000000000 + id), kind, note: id % 2 ? `it's ${id}` : null, tags: ['a', kind] }
}

async function main([url, action, ...operands]) {
  const client = createClient({ url, compression: { request: true, response: true } })
  for (const select of [false, true]) {
    const ping = await client.ping({ select })
    if (!ping.success) throw ping.error
  }
  if (action === 'execute') {
    await client.command({ query: operands[0] })
  } else if (action === 'load') {
    const [table, batch] = operands
    const rows = Array.from({ length: 1000 }, (_, index) => makeRow(batch * 1000 + index))
    await insertWithRetry(client, table, rows, `batch-${batch}`)
  } else {
    const result = await client.query({ query: operands[0], query_params: { kind: 'click', first: 500 } })
    const [row] = (await result.json()).data
    console.log(`${row.row_count} ${row.id_sum}`)
  }
  await client.close()
}

main(process.argv.slice(2))
