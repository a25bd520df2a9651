// Bills 100 events through a gateway. Each event's ID is its idempotency key, so the total is the
// same after any retry, and after a second run. See docs/guide/gateway.md.
//
//   npm install && node billing.mjs 127.0.0.1:7300
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const PROTO_URL = new URL(
  "../../gateway/src/main/proto/rowshard/gateway/v1/gateway.proto",
  import.meta.url,
);
const MAX_ATTEMPT_COUNT = 10;
const ATTEMPT_TIMEOUT_MILLIS = 40_000;
const RETRYABLE_CODES = [grpc.status.UNAVAILABLE, grpc.status.DEADLINE_EXCEEDED];

const definition = protoLoader.loadSync(fileURLToPath(PROTO_URL), {
  defaults: true,
  enums: String,
  longs: String,
});
const { Gateway } = grpc.loadPackageDefinition(definition).rowshard.gateway.v1;

/** Sends the `pending` mutations on a new stream, and removes the saved ones from that map. */
async function sendMutations(gateway, pending) {
  const stream = gateway.write({ deadline: Date.now() + ATTEMPT_TIMEOUT_MILLIS });
  stream.write({ mutations: [...pending.values()] });
  stream.end();
  for await (const { outcomes } of stream) {
    for (const outcome of outcomes) {
      if (outcome.status === "SAVED") {
        pending.delete(outcome.id);
      } else if (!outcome.retryable) {
        throw new Error(`${outcome.errorCode}: ${outcome.errorMessage}`);
      }
    }
  }
}

/** Saves mutations whose order does not matter, such as increments. */
async function saveMutations(gateway, mutations) {
  const pending = new Map(mutations.map((mutation, id) => [String(id), { ...mutation, id }]));
  let lastFailure;
  for (let attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
    try {
      await sendMutations(gateway, pending);
    } catch (failure) {
      if (!RETRYABLE_CODES.includes(failure.code)) throw failure;
      lastFailure = failure;
    }
    if (pending.size === 0) return;
    await sleep(Math.random() * 1000);
  }
  throw new Error(`pending_count=${pending.size} after attempt_count=${MAX_ATTEMPT_COUNT}`, {
    cause: lastFailure,
  });
}

const address = process.argv[2] ?? "127.0.0.1:7300";
const gateway = new Gateway(address, grpc.credentials.createInsecure());
const row = { table: "billing", rowKey: Buffer.from("truck-17") };
const column = Buffer.from("cents");
const increments = Array.from({ length: 100 }, (_, index) => ({
  ...row,
  increment: { deltas: [{ column, value: index + 1 }] },
  idempotencyKey: Buffer.from(`trip-${index}`),
}));
await saveMutations(gateway, increments);

const getRow = promisify(gateway.get.bind(gateway));
const response = await getRow({ ...row, selection: { columns: [column] } });
console.log(`cents=${response.row.cells[0].value.readBigInt64BE()}`);
gateway.close();
