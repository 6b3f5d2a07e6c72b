package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/revision"
)

func tokensCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "tokens",
		Short:   "Give each person or program a token of its own, and revoke it",
		Example: "  levee tokens add dana --role operator --duty\n  levee tokens list\n  levee tokens revoke dana",
		Args:    cobra.NoArgs,
	}
	find, asJSON := clusterFlags(cmd), addJSONFlag(cmd)
	cmd.RunE = withClient(find, func(cmd *cobra.Command, _ []string, c *client.Client) error { return listTokens(cmd, c, *asJSON) })
	cmd.AddCommand(
		&cobra.Command{Use: "list", Short: "List the tokens that have not been revoked", Example: "  levee tokens list", Args: cobra.NoArgs, RunE: cmd.RunE},
		addTokenCommand(find, asJSON), revokeTokenCommand(find, asJSON), rotateTokenCommand(asJSON))
	return cmd
}

func listTokens(cmd *cobra.Command, c *client.Client, asJSON bool) error {
	list, err := c.Tokens(cmd.Context())
	if err != nil {
		return err
	}
	if warnIfOld(cmd, c); asJSON {
		return printJSON(cmd, list)
	}
	t := newTable(cmd.OutOrStdout(), "NAME", "ROLE", "DUTY", "DISTRICT", "EXPIRES", "ADDED", "BY")
	for _, token := range list.Tokens {
		duty, added := "no", "built in"
		if token.Duty {
			duty = "yes"
		}
		if token.Added != nil {
			added = token.Added.String()
		}
		district, expires := cmp.Or(token.District, "all"), "never"
		if token.DistrictEnded {
			district += " (removed)"
		}
		if token.Expires != 0 {
			expires = token.Expires.String()
		}
		if token.Expired {
			expires += " (expired)"
		}
		t.row(token.Name, token.Role, duty, district, expires, added, token.By)
	}
	return t.flush()
}

// printToken puts only the secret on standard output, so that a script can keep it.
func printToken(cmd *cobra.Command, asJSON bool, t *api.NewToken, advice string) error {
	if asJSON {
		return printJSON(cmd, t)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), advice)
	_, err := fmt.Fprintln(cmd.OutOrStdout(), t.Secret)
	return err
}

func addTokenCommand(find func() (client.Config, error), asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add NAME",
		Short:   "Make a token, and print it once; the operator log names it in place of --by",
		Example: "  levee tokens add dana --role operator --duty\n  levee tokens add kim --role operator --district Harbour --expires 90d\n  levee tokens add wallboard --role viewer --json",
		Args:    cobra.ExactArgs(1),
	}
	var request api.TokenRequest
	cmd.Flags().StringVar(&request.Role, "role", api.RoleViewer, "viewer, which may only read; poster, which may only post instruments' readings; or operator")
	cmd.Flags().BoolVar(&request.Duty, "duty", false, "put its queries first under overload")
	cmd.Flags().StringVar(&request.District, "district", "", "let it change things only in the district with this `name`")
	expires := cmd.Flags().String("expires", "", "end it after this long, such as 90d, or at this `time`, such as 2027-04-01 (default never)")
	completeFlag(cmd, "role", api.RoleViewer, api.RoleOperator, api.RolePoster)
	note := noteFlags(cmd)
	cmd.RunE = withClient(find, func(cmd *cobra.Command, args []string, c *client.Client) error {
		request.Name, request.Note = args[0], *note
		err := readLimits(cmd, c, *expires, &request)
		if err != nil {
			return err
		}
		added, err := c.AddToken(cmd.Context(), request)
		if err != nil {
			return err
		}
		warnUnreached(cmd, added.Reach)
		if added.Unstored {
			fmt.Fprintln(cmd.ErrOrStderr(), "Storage is out, so only control processes have the token until it is back.")
		}
		return printToken(cmd, *asJSON, added, fmt.Sprintf("The %s token of %s is shown only this once:", added.Role, added.Name))
	})
	return cmd
}

// readLimits reads --expires. It refuses a limit that was given empty, as by a script's unset variable, since the token would then have none.
func readLimits(cmd *cobra.Command, c *client.Client, text string, r *api.TokenRequest) error {
	if cmd.Flags().Changed("district") && r.District == "" {
		return usagef("--district is empty: give a name that 'levee districts' lists")
	}
	if !cmd.Flags().Changed("expires") {
		return nil
	}
	lasts, err := api.ParseDuration(text)
	if err != nil {
		var when timeValue
		if when.Set(text) != nil || when.text == "" || when.at.Year() == 0 {
			return usagef("--expires %q: use a length such as 90d, or a date in UTC such as '2027-04-01 18:00'", text)
		}
		r.Expires = new(api.TimeOf(when.at))
		return nil
	}
	status, err := c.Status(cmd.Context(), 0) // for the control center's clock
	if err == nil {
		r.Expires = new(api.TimeOf(status.Now.UTC().Add(lasts)))
	}
	return err
}

func isBuiltIn(name string) bool {
	return name == revision.OperatorToken || name == revision.ViewerToken
}

func revokeTokenCommand(find func() (client.Config, error), asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "revoke NAME",
		Short:   "End a token and its streams; a built-in one is rotated",
		Example: "  levee tokens revoke dana --comment 'left the Authority'",
		Args:    cobra.ExactArgs(1),
	}
	note := noteFlags(cmd)
	requestIDFlag(cmd, note)
	revoke := withClient(find, func(cmd *cobra.Command, args []string, c *client.Client) error {
		revised, err := c.RevokeToken(cmd.Context(), args[0], *note)
		if err != nil {
			return pendingIfUnstored(err)
		}
		warnUnreached(cmd, revised.Reach)
		return errors.Join(printActions(cmd, *asJSON, []api.Action{revised.Action}), pendingIfLacking(revised.Reach, repeatOf(&revised.Action)))
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if isBuiltIn(args[0]) {
			return rotateToken(cmd, args[0], note, *asJSON)
		}
		return revoke(cmd, args)
	}
	return cmd
}

func rotateTokenCommand(asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:       "rotate operator|viewer",
		Short:     "Replace a built-in token, also in cluster.json; needs the directory that has operator.json",
		Example:   "  levee tokens rotate operator",
		ValidArgs: []string{revision.OperatorToken, revision.ViewerToken},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	note := noteFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return rotateToken(cmd, args[0], note, *asJSON) }
	return cmd
}

func rotateToken(cmd *cobra.Command, name string, note *api.Note, asJSON bool) error {
	action, err := rootAction(note, api.VerbRotateToken, "token "+name)
	if err != nil {
		return err
	}
	if cmd.Flag("server").Changed {
		return usagef("a built-in token is rotated with --dir, in the directory that has operator.json")
	}
	if note.RequestID != "" {
		return usagef("--request-id is for named tokens: each rotation of a built-in one makes a new secret")
	}
	var access deploy.Access
	err = reviseAtRoot(cmd, dirOf(cmd), func(root *deploy.Root) (err error) {
		access, err = root.Rotate(action, name)
		return err
	})
	if err != nil && !isPending(err) {
		return err
	}
	rotated := api.NewToken{Token: api.Token{Name: name, Role: name, BuiltIn: true}, Secret: access.ViewerToken}
	if name == revision.OperatorToken {
		rotated.Duty, rotated.Secret = true, access.Token
	}
	return errors.Join(printToken(cmd, asJSON, &rotated, fmt.Sprintf("The new %s token is also in cluster.json:", name)), err)
}
