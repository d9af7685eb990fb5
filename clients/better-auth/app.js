// The application: better-auth with its organization plugin, on any @libsql/client.

import { LibsqlDialect } from "@libsql/kysely-libsql";
import { betterAuth } from "better-auth";
import { bearer, organization } from "better-auth/plugins";

export function options(client) {
  return {
    database: { dialect: new LibsqlDialect({ client }), type: "sqlite" },
    baseURL: "http://localhost",
    secret: "a secret that guards nothing but generated rows",
    telemetry: { enabled: false },
    plugins: [bearer(), organization()],
  };
}

// Starts the application, without a request to its database.
export async function start(client) {
  const auth = betterAuth(options(client));
  await auth.$context;
  return auth.api;
}

// An account page: who is signed in, their organizations, and the active one with its members.
export async function firstPage(api, token) {
  const headers = new Headers({ authorization: `Bearer ${token}` });
  const session = await api.getSession({ headers });
  const organizations = await api.listOrganizations({ headers });
  const active = await api.getFullOrganization({ headers });
  return { session, organizations, active };
}
