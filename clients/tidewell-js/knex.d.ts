import type { Knex } from "knex";

/** Give it to Knex as `client`, with the driver's configuration as `connection`. */
declare const Tidewell: typeof Knex.Client;
export default Tidewell;
