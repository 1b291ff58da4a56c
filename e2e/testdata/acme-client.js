// Prints a certificate from the npm package acme-client.
// Usage: node acme-client.js DIRECTORY_URL ACCOUNT_KEY CSR CHALLENGE_DIRECTORY
const acme = require("acme-client");
const fs = require("node:fs");
const path = require("node:path");

const [directoryUrl, accountKeyPath, csrPath, challengeDirectory] = process.argv.slice(2);
new acme.Client({ directoryUrl, accountKey: fs.readFileSync(accountKeyPath) })
  .auto({
    csr: fs.readFileSync(csrPath),
    termsOfServiceAgreed: true,
    challengePriority: ["http-01"],
    // The client's own check would use the system's resolver and port 80.
    skipChallengeVerification: true,
    challengeCreateFn: async (_, { token }, keyAuthorization) => fs.writeFileSync(path.join(challengeDirectory, token), keyAuthorization),
    challengeRemoveFn: async (_, { token }) => fs.rmSync(path.join(challengeDirectory, token)),
  })
  .then((chain) => process.stdout.write(chain));
