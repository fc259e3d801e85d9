/** A schema of the API's OpenAPI document, from which `npm run generate` derives the types. */
type Schema<Name extends keyof import('../generated/openapi.js').components['schemas']> =
  import('../generated/openapi.js').components['schemas'][Name];
